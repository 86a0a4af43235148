#!/usr/bin/env bash
# Times a course of 3,000 small files and 200 MB of lectures on six labs: its first edition, a second with one file changed, and a revert.
#
#     tags-and-publishing.sh PROGRAM
set -euo pipefail
program=$(realpath "$1") scratch=$(mktemp -d) pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -r "$scratch"' EXIT
cd "$scratch"
export HOME=$scratch DRIFTWOOD_API=127.0.0.1:23686
"$program" authority init a >/dev/null
for i in 0 1 2 3 4 5 6; do "$program" authority issue a --campus "campus-$((i % 3))" --out "c$i" --no-store=$((i / 6)) >/dev/null; done
"$program" authority found a --data d0 >/dev/null
for i in 0 1 2 3 4 5 6; do
	"$program" node --credential "c$i" --data "d$i" --run-dir "r$i" --always-on --listen "127.0.0.1:2378$i" --api "127.0.0.1:2368$i" --join 127.0.0.1:23780 2>/dev/null &
	pids+=($!)
done
mkdir -p course/week{0..29}
for week in course/*; do head -c 800000 /dev/urandom | split -b 8000 - "$week/"; done
head -c 200000000 /dev/urandom >course/lectures
until "$program" health >/dev/null 2>&1; do sleep 1; done
sleep 8
timed() {
	local began=$(date +%s%N) what=$1
	shift
	"$program" "$@" >/dev/null 2>err || cat err
	printf '%s %d ms; ' "$what" $((($(date +%s%N) - began) / 1000000))
}
timed first publish course --name algebra
for edition in 2 3 4; do
	sleep 4
	echo $edition >course/news
	timed again publish course --name algebra
done
timed revert course revert algebra 1
echo
