// Refusals in everyday words. The node's own are written for operators.

import { html } from './dom.js';

const usual = {
  400: 'That name or link is not complete. Check it, or search for the course.',
  401: 'Only the person who runs Driftwood on this machine can do that.',
  403: 'This machine is not allowed to do that.',
  404: 'Check the spelling, or search for the course.',
  409: 'Two lecturers use this name. Search for it, and choose the one that you mean.',
  410: 'Its lecturer has withdrawn it, or the people who run the network have removed it.',
  413: 'That is too large.',
  422: 'It is damaged. Ask its lecturer to publish it again.',
  429: 'This site is busy. Try again in a moment.',
  503: 'The other machines cannot be reached just now. Are you online?',
  507: 'This machine’s disk has no room for it.',
};

// plainly takes other words for some statuses.
export function plainly(refusal, special = {}) {
  if (refusal.lost) return 'It has been lost. Ask its lecturer to publish the course again, which brings it back.';
  if (refusal.gap) return 'No machine in reach knows of it. Check the spelling, or ask its lecturer.';
  return special[refusal.status] ?? usual[refusal.status] ?? (refusal.status === 0 ? refusal.message : 'Something went wrong. Reload the page, and try again.');
}

export const notice = (heading, text, ...more) => html('div', { class: 'notice stack', role: 'status' },
  html('h1', {}, heading), html('p', { class: 'soft' }, text), more);
