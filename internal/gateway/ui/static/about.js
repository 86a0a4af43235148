// The fields that describe a course.

import { html } from './dom.js';

export const labelled = (label, control, hint) =>
  html('label', { class: 'field' }, html('span', {}, label), control, hint && html('small', { class: 'soft' }, hint));

// aboutFields goes in a form, from which aboutOf reads it.
export const aboutFields = (course = {}) => [
  html('div', { class: 'pair' },
    labelled('Title', html('input', { type: 'text', name: 'title', maxlength: 100, value: course.title })),
    labelled('Lecturer', html('input', { type: 'text', name: 'lecturer', maxlength: 80, value: course.lecturer, autocomplete: 'name' }))),
  labelled('Description', html('textarea', { name: 'description', maxlength: 300, rows: 3 }, course.description), 'Up to 300 characters.'),
  html('label', { class: 'row' }, html('input', { type: 'checkbox', name: 'listed', checked: !course.unlisted }), 'Let anybody find it by searching'),
];

export function aboutOf(form) {
  const { title, lecturer, description, listed } = form.elements;
  return { title: title.value, lecturer: lecturer.value, description: description.value, unlisted: !listed.checked };
}
