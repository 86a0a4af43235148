// The start page: open a course, or publish a file.

import { isPublic } from './api.js';
import { courseLink } from './course.js';
import { form, html, icon, show } from './dom.js';
import { followedCourses } from './follow.js';
import { publisher } from './publish.js';
import { recentCourses } from './recent.js';

export function showHome(view, signal) {
  document.title = 'Driftwood';
  const open = form(
    { class: 'row open', label: 'Course name or key', placeholder: 'A course name, or a key', action: html('button', { class: 'primary' }, 'Open') },
    text => (location.hash = courseLink(text.split('/'))));
  const recent = recentCourses().map(course =>
    html('a', { class: 'card row', href: courseLink([course.reference]) }, icon('folder'), html('span', { class: 'name' }, course.title)));

  show(view, html('div', { class: 'home stack' },
    html('section', { class: 'stack' },
      html('h1', {}, 'Open a course'),
      html('p', { class: 'lede' }, 'Lectures, notes and data come from the machines around you, and every byte is checked on the way.'),
      open),
    !isPublic && followedCourses(signal),
    recent.length > 0 && html('section', { class: 'stack' }, html('h2', {}, 'Opened lately'), html('div', { class: 'recent' }, recent)),
    !isPublic && publisher(signal)));
  open.elements[0].focus();
}
