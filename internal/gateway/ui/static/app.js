// Chooses the view from the address: #/, #/search/WORDS, #/course/NAME/PATH#HEADING, #/teach, #/teach/NAME or #/network/KEY.

import { isPublic, mayPublish } from './api.js';
import { leaveCourse, showCourse } from './course.js';
import { icon, show } from './dom.js';
import { watchHealth } from './health.js';
import { showHome } from './home.js';
import { watchLogin } from './login.js';
import { showManage } from './manage.js';
import { showNetwork } from './network.js';
import { showTeach } from './teach.js';
import { onOpened } from './uploads.js';
import { followTheme } from './viewer.js';

const view = document.getElementById('view');
let visit = new AbortController(); // ends the requests of the view that is left

// A % that begins no escape was typed as part of a name.
function unescaped(step) {
  try {
    return decodeURIComponent(step);
  } catch {
    return step.replace(/(%[0-9a-f]{2})+/gi, run => new URLSearchParams(`=${run}`).get(''));
  }
}

const address = () => (location.hash.split('#')[1] ?? '').split('/').slice(1).filter(Boolean).map(unescaped);

function route() {
  visit.abort();
  visit = new AbortController();
  const [name, ...path] = address();
  const tab = !isPublic && ['network', 'teach'].includes(name) ? name : 'courses';
  for (const link of document.querySelectorAll('[data-view]')) link.ariaCurrent = link.dataset.view === tab ? 'page' : null;
  if (name === 'course' && path.length > 0) return showCourse(view, path.with(0, path[0].toLowerCase()), visit.signal);
  leaveCourse();
  if (tab === 'network') return showNetwork(view, path[0], visit.signal);
  if (tab === 'teach') return path[0] ? showManage(view, path[0], visit.signal) : showTeach(view, visit.signal);
  return showHome(view, name === 'search' ? path.join('/') : '', visit.signal);
}

function offerThemes() {
  const root = document.documentElement.dataset;
  if (localStorage.theme) root.theme = localStorage.theme;
  show(document.getElementById('theme'), icon('theme')).onclick = () => {
    const isDark = root.theme ? root.theme === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
    localStorage.theme = root.theme = isDark ? 'light' : 'dark';
    view.querySelectorAll('iframe').forEach(followTheme);
  };
}

offerThemes();
if (!isPublic) {
  watchHealth(document.getElementById('health'), document.getElementById('fleet'));
  watchLogin(document.getElementById('login'));
  mayPublish().then(may => (document.querySelector('[data-view=teach]').hidden = !may));
}
onOpened(link => {
  leaveCourse(); // which would keep to its edition
  if (location.hash === link) route();
});
addEventListener('hashchange', route);
route();
