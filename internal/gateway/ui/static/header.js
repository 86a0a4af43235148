// The top of a course: what it is, and what can be done with the whole of it.

import { isPublic, mayPublish, thisNode } from './api.js';
import { html } from './dom.js';
import { followBar } from './follow.js';
import { day, whichEdition } from './format.js';
import { manageLink } from './links.js';

export function courseHeader(heading, key, edition, signal) {
  const facts = html('p', { class: 'soft dotted' },
    edition?.lecturer && html('bdi', {}, edition.lecturer),
    edition && html('span', {}, `Edition ${whichEdition(edition)}, ${day(edition.time)}`),
    edition?.restricted && html('span', {}, 'restricted to its class'),
    edition && !edition.confirmed && html('span', {}, 'a newer one may be out of reach'));
  addLinks(facts, edition, signal);
  return html('header', { class: 'stack' }, html('h1', { dir: 'auto' }, heading), facts,
    edition?.description && html('p', { class: 'description', dir: 'auto' }, edition.description),
    !isPublic && followBar(key, edition, signal));
}

async function addLinks(facts, edition, signal) {
  const node = await thisNode();
  if (node.public_url && !edition?.restricted) facts.append(html('span', {}, publicLink(node.public_url, signal)));
  const isOwn = node.id && [edition?.publisher, edition?.shared_with].includes(node.id);
  if (isOwn && await mayPublish()) facts.append(html('span', {}, html('a', { href: manageLink(edition) }, 'Manage')));
}

// publicLink leads to this same view at the site for people who have no node.
function publicLink(site, signal) {
  const link = html('a', {}, 'Link for any device');
  const aim = () => (link.href = `${site}/${location.hash}`);
  addEventListener('hashchange', aim, { signal });
  aim();
  return link;
}
