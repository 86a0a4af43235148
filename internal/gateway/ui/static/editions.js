// A course's editions, as its lecturer sees them.

import { ask, html } from './dom.js';
import { moment, plural } from './format.js';
import { courseLink } from './links.js';

const shownAtFirst = 6;

// editionList gives no row to those that changed no file. act takes what to say afterwards, and a call's method, path and body.
export function editionList({ editions, complete }, isOwner, act) {
  const runs = []; // of editions with the same files, each the oldest first
  for (const edition of editions) {
    if (edition.key === runs.at(-1)?.[0].key) runs.at(-1).unshift(edition);
    else runs.push([edition]);
  }
  const rows = runs.map(run => row(run, editions[0], isOwner && runs.length > 1, act));
  return [
    !complete && html('p', { class: 'caution' }, 'Some machines cannot be reached, so editions may be missing here.'),
    html('ul', { class: 'editions' }, rows.slice(0, shownAtFirst)),
    rows.length > shownAtFirst && html('details', {},
      html('summary', {}, plural(rows.length - shownAtFirst, 'older edition')), html('ul', { class: 'editions' }, rows.slice(shownAtFirst))),
  ];
}

function row(run, newest, mayWithdraw, act) {
  const [{ number, key, time, signed_by }, ...unchanged] = run;
  const isShown = key === newest.key;
  const goBack = async () => {
    if (await ask(`Give students the files of edition ${number} again?`, 'Go back to it')) act(`The course has the files of edition ${number} again.`, 'PUT', [], { key });
  };
  const withdraw = async () => {
    const question = `Withdraw edition ${number}? ${isShown ? 'Students will get the one before it. ' : ''}Whoever has downloaded it keeps it.`;
    if (await ask(question, 'Withdraw it')) act(`Edition ${number} is withdrawn.`, 'DELETE', ['editions', number]);
  };
  return html('li', { class: 'row wrap' },
    html('div', { class: 'grow' },
      html('div', { class: 'row wrap' }, html('strong', {}, `Edition ${number}`),
        run.includes(newest) && html('span', { class: 'tag' }, 'What students see')),
      html('p', { class: 'soft' }, moment(time), signed_by && ', by the second publisher',
        unchanged.length > 0 && `. Unchanged in ${unchanged.map(edition => edition.number).join(', ')}.`)),
    html('div', { class: 'row' },
      html('a', { class: 'button', href: courseLink([key]), 'aria-label': `Open edition ${number}` }, 'Open'),
      !isShown && html('button', { onclick: goBack, 'aria-label': `Go back to edition ${number}` }, 'Go back'),
      mayWithdraw && html('button', { class: 'danger', onclick: withdraw, 'aria-label': `Withdraw edition ${number}` }, 'Withdraw')));
}
