// The start page: find a course, or go back to one.

import { isPublic, join, thisNode } from './api.js';
import { html, icon, show } from './dom.js';
import { followedCourses } from './follow.js';
import { bytes } from './format.js';
import { courseLink } from './links.js';
import { recentCourses } from './recent.js';
import { Results } from './results.js';

export function showHome(view, words, signal) {
  document.title = 'Driftwood';
  const results = new Results(signal);
  const own = html('div', { class: 'stack own' }, !isPublic && followedCourses(signal), lately());
  const field = html('input', {
    type: 'search', 'aria-label': 'Search for a course', placeholder: 'Subject, lecturer or link', value: words, maxlength: 600,
    spellcheck: 'false', autocapitalize: 'none', autocomplete: 'off', oninput: () => results.preview(typed()),
  });
  const typed = () => {
    const text = field.value.trim();
    own.hidden = text !== '';
    history.replaceState(null, '', text ? `#/search/${join([text])}` : '#/');
    return text;
  };
  const onsubmit = event => {
    event.preventDefault();
    results.submit(typed());
  };
  show(view, html('div', { class: 'home stack' },
    html('section', { class: 'stack' },
      html('h1', {}, 'Find a course'),
      html('p', { class: 'lede' }, 'Lectures, notes and data from every campus.'),
      html('form', { class: 'row open', role: 'search', onsubmit }, field, html('button', { class: 'primary' }, 'Search'))),
    own, results.element, origins()));
  field.focus();
  results.preview(typed());
}

function lately() {
  const links = recentCourses().map(course =>
    html('a', { class: 'card row', href: courseLink([course.reference]) }, icon('folder'), html('span', { class: 'name' }, course.title)));
  return links.length > 0 && html('section', { class: 'stack' }, html('h2', {}, 'Opened lately'), html('div', { class: 'recent' }, links));
}

// origins says where the files that were opened here have come from, once there is something to tell.
function origins() {
  const line = html('p', { class: 'soft' });
  thisNode().then(({ read_bytes: read }) => read?.machine + read?.campus + read?.elsewhere > 1e6 && show(line,
    `Of what you have opened since Driftwood started, ${bytes(read.machine)} was on this machine, ${bytes(read.campus)} came from your campus, and ${bytes(read.elsewhere)} from farther away.`));
  return line;
}
