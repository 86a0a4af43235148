// Chooses the view from the address: #/ or #/course/NAME/PATH or #/network/KEY.

import { call, isPublic, poll } from './api.js';
import { showCourse } from './course.js';
import { icon, show } from './dom.js';
import { plural } from './format.js';
import { showHome } from './home.js';
import { showNetwork } from './network.js';

const view = document.getElementById('view');
let visit = new AbortController(); // ends the requests of the view that is left

function address() {
  try {
    return location.hash.split('/').slice(1).filter(Boolean).map(decodeURIComponent);
  } catch {
    return []; // a mangled link leads home
  }
}

function route() {
  visit.abort();
  visit = new AbortController();
  const [name, ...path] = address();
  for (const link of document.querySelectorAll('[data-view]')) {
    link.ariaCurrent = (link.dataset.view === 'network') === (name === 'network') ? 'page' : null;
  }
  if (name === 'network' && !isPublic) showNetwork(view, path[0], visit.signal);
  else if (name === 'course' && path.length > 0) showCourse(view, path, visit.signal);
  else showHome(view, visit.signal);
}

function offerThemes() {
  const root = document.documentElement.dataset;
  if (localStorage.theme) root.theme = localStorage.theme;
  show(document.getElementById('theme'), icon('theme')).onclick = () => {
    const isDark = root.theme ? root.theme === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
    localStorage.theme = root.theme = isDark ? 'light' : 'dark';
  };
}

async function showHealth() {
  const status = await call('/v1/status').catch(() => null);
  const health = document.getElementById('health');
  health.classList.toggle('troubled', !status?.ready);
  if (!status) health.textContent = 'This node does not answer';
  else if (!status.ready) health.textContent = 'Looking for the network';
  else health.textContent = `${status.campus} · about ${plural(status.population, 'node')}`;
}

offerThemes();
if (!isPublic) poll(3000, null, showHealth);
addEventListener('hashchange', route);
route();
