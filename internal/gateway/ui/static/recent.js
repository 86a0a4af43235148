// The courses that this browser has opened.

const kept = 9;

export function recentCourses() {
  return JSON.parse(localStorage.recent ?? '[]');
}

// A course is remembered as the reader named it. Its id is its full name or its key.
export function rememberCourse(reference, id, title) {
  localStorage.recent = JSON.stringify([{ reference, id, title }, ...allBut(reference, id)].slice(0, kept));
}

export function forgetCourse(reference) {
  localStorage.recent = JSON.stringify(allBut(reference, reference));
}

const allBut = (reference, id) => recentCourses().filter(course => course.reference !== reference && course.id !== id);
