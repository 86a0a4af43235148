// The courses whose scripts the reader has allowed. They are kept in a cookie, which the node reads at /files/.

import { html } from './dom.js';

const cookie = 'driftwood-scripts=';
const maxLength = 3000; // some thirty courses; the oldest must then be allowed again
const lifeSeconds = 365 * 24 * 60 * 60;

// allowed maps the name or key of each course to the key of the edition that was last shown.
function allowed() {
  return new URLSearchParams(document.cookie.split('; ').find(text => text.startsWith(cookie))?.slice(cookie.length));
}

function record(course, key, isAllowed) {
  const courses = allowed();
  courses.delete(course);
  if (isAllowed) courses.append(course, key);
  while (String(courses).length > maxLength) courses.delete([...courses.keys()][0]);
  document.cookie = `${cookie}${courses}; path=/; max-age=${lifeSeconds}; samesite=lax`;
}

// scriptsConsent is the box by which a reader allows a course's scripts, in this edition and in later ones.
export function scriptsConsent(course, key) {
  const checked = allowed().has(course);
  if (checked) record(course, key, true);
  return html('label', { class: 'consent' },
    html('input', { type: 'checkbox', checked, onchange: ({ target }) => record(course, key, target.checked) }),
    ' Let this course run scripts',
    html('small', { class: 'soft' }, 'Quizzes and simulations need them. They can also tell its publisher which other files this machine has read.'));
}
