// One course in a list.

import { html } from './dom.js';
import { day } from './format.js';

export const courseCard = (course, href, ...tags) => html('li', {},
  html('a', { class: 'card', href },
    html('div', { class: 'row wrap' }, html('h3', { dir: 'auto' }, course.title || course.name), tags.map(tag => tag && html('span', { class: 'tag' }, tag))),
    course.description && html('p', { dir: 'auto' }, course.description),
    html('p', { class: 'soft' }, course.lecturer && [html('bdi', {}, course.lecturer), ' · '], [course.title && course.name, course.time && day(course.time)].filter(Boolean).join(' · '))));
