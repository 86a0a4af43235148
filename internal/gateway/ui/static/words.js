// Refusals in everyday words. The node's own are written for operators.

import { html } from './dom.js';

const usual = {
  400: 'That name or link is not complete. Check it, or search for the course.',
  401: 'Only the person who runs Driftwood on this machine can do that.',
  403: 'This machine is not allowed to do that.',
  404: 'Check the spelling, or search for the course.',
  409: 'Two lecturers use this name. Search for it, and choose the one that you mean.',
  410: 'Its lecturer has withdrawn or retired it, or the people who run the network have removed it.',
  413: 'That is too large.',
  422: 'It is damaged. Ask its lecturer to publish it again.',
  429: 'This site is busy. Try again in a moment.',
  503: 'Too few of the other machines answer just now. They may be down, or this one may be offline.',
  507: 'This machine’s disk has no room for it.',
};

// plainly takes other words for some statuses.
export function plainly(refusal, special = {}) {
  if (refusal.freed) return special.freed ?? 'It was retired, and has been deleted to make room. The course may have a newer edition.';
  if (refusal.lost) return 'It has been lost. Ask its lecturer to publish the course again, which brings it back.';
  if (refusal.gap) return 'No machine in reach knows of it. Check the spelling, or ask its lecturer.';
  return special[refusal.status] ?? usual[refusal.status] ?? (refusal.status === 0 ? refusal.message : 'Something went wrong. Reload the page, and try again.');
}

// mayLack is for a list that is not complete. That can be so with every machine in reach, once records have been lost.
export const mayLack = things => `The network cannot confirm this list, so ${things} may be missing here.`;

// keyProblem says what is wrong with a text that is nearly a key.
export function keyProblem(text) {
  const strays = [...text.matchAll(/[^0-9a-f]/gi)];
  if (text.length < 48 || strays.length > 4) return false;
  if (strays.length === 0) return text.length !== 64 && `A key has 64 digits and letters, and this has ${text.length}. Copy it again.`;
  const [{ 0: stray, index }] = strays;
  return `A key has only the digits 0 to 9 and the letters a to f, and this has ${/\s/.test(stray) ? 'a space' : `“${stray}”`} in place ${index + 1}.`;
}

export const notice = (heading, text, ...more) => html('div', { class: 'notice stack', role: 'status' },
  html('h1', {}, heading), html('p', { class: 'soft' }, text), more);
