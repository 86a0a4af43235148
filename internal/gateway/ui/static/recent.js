// The courses that this browser has opened. The network has no list of courses, by design.

const kept = 9;

export function recentCourses() {
  return JSON.parse(localStorage.recent ?? '[]');
}

export function rememberCourse(reference, title) {
  const others = recentCourses().filter(course => course.reference !== reference);
  localStorage.recent = JSON.stringify([{ reference, title }, ...others].slice(0, kept));
}
