// The addresses of courses, in the page and in the API.

import { join } from './api.js';

export const fullName = course => `${course.name}@${course.publisher}`;
export const courseLink = path => `#/course/${join(path)}`;
export const manageLink = course => `#/teach/${fullName(course)}`;
export const courseCall = (name, ...rest) => `/v1/courses/${join([name, ...rest])}`;
