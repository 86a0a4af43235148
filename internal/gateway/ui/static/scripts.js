// The courses whose scripts the reader has allowed. They are kept in a cookie, which the node reads at /files/.

import { call, join } from './api.js';
import { html } from './dom.js';

const cookie = 'driftwood-scripts=';
const maxLength = 2000; // some sixty courses; the oldest must then be allowed again
const lifeSeconds = 365 * 24 * 60 * 60;

// allowed maps the node's stamp for each course to that for the edition that was last shown.
function allowed() {
  return new URLSearchParams(document.cookie.split('; ').find(text => text.startsWith(cookie))?.slice(cookie.length));
}

function record([course, edition], isAllowed) {
  const courses = allowed();
  courses.delete(course);
  if (isAllowed) courses.append(course, edition);
  while (String(courses).length > maxLength) courses.delete([...courses.keys()][0]);
  document.cookie = `${cookie}${courses}; path=/; max-age=${lifeSeconds}; samesite=lax`;
}

// scriptsConsent is the box by which a reader allows a course's scripts, in this edition and in later ones.
export function scriptsConsent(course, key) {
  const box = html('input', { type: 'checkbox', disabled: true });
  const stampOf = ref => call(`/v1/consent/${join([ref])}`).then(answer => answer.stamp);
  Promise.all([course, key].map(stampOf)).then(stamps => {
    box.disabled = false;
    box.checked = allowed().has(stamps[0]);
    box.onchange = () => record(stamps, box.checked);
    if (box.checked) record(stamps, true);
  }, refusal => (box.title = refusal.message));
  return html('label', { class: 'consent' },
    box,
    ' Let this course run scripts',
    html('small', { class: 'soft' }, 'Quizzes and simulations need them. They can also tell its publisher which other files this machine has read.'));
}
