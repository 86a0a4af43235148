# `unshare` of no name withdrew a course

**How it showed.** `course unshare .`, or with an empty name, exited with 0 and withdrew the member's course called `shared`. Found by an independent test of the commands.

**Cause.** The node redirected `DELETE /v1/courses/./shared` to `DELETE /v1/courses/shared`, and the client followed.

**Fix.** The node answers 400 to a change whose path it would have shortened, so every client is safe. The commands also check the name before they call.

**Cost.** A script that puts to a path with a doubled slash under `/v1/`, and follows the redirect, must drop that slash.

**Test.** `TestALecturerLooksAfterACourseAndAStudentFindsIt` in `cmd/driftwood`.
