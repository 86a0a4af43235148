// What a course's page shows to somebody whom it does not let in.

import { isPublic } from './api.js';
import { form, html, show } from './dom.js';
import { followBar } from './follow.js';
import { courseLink, withoutCode } from './links.js';
import { notice } from './words.js';

const codeLength = 20;

export const isSealed = refusal => refusal.status === 403 && refusal.message.includes('is sealed');

// shutOut has the node's own words, since only it knows why. With a sealed edition, it offers to fetch that beforehand.
export function shutOut([ref, ...beneath], refusal, sealedEdition, signal) {
  const problem = html('p', { class: 'problem', role: 'alert' });
  const useCode = typed => {
    const code = typed.replace(/[\s-]/g, '').toLowerCase();
    if (code.length === codeLength) location.hash = courseLink([`${withoutCode(ref)}~${code}`, ...beneath]);
    else show(problem, `A code has ${codeLength} letters and digits, and this has ${code.length}.`);
  };
  const isInDoubt = refusal.message.includes('cannot tell');
  return notice(isSealed(refusal) ? (isInDoubt ? 'This may not be open yet' : 'This is not open yet') : 'This course is restricted',
    isSealed(refusal) ? `${isInDoubt ? 'This machine cannot tell whether its lecturer has opened it' : 'Its lecturer has sealed it'}. This page shows it as soon as it is opened.` : `${refusal.message.replace(/^./, first => first.toUpperCase())}.`,
    sealedEdition && followBar(sealedEdition.key, sealedEdition, signal),
    !isPublic && form({ label: 'The code, if you were given one', placeholder: 'Have a code?', action: html('button', {}, 'Open') }, useCode), problem);
}
