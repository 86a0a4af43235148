// The addresses of courses, in the page and in the API.

import { join } from './api.js';

export const fullName = course => `${course.name}@${course.publisher}`;
export const courseLink = path => `#/course/${join(path)}`;
export const manageLink = course => `#/teach/${fullName(course)}`;
// A name or a key may be followed by ~CODE, which only the calls for files take.
export const withoutCode = ref => ref.split('~')[0];
export const courseCall = (name, ...rest) => `/v1/courses/${join([withoutCode(name), ...rest])}`;
