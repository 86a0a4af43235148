#!/bin/bash
# Times open and restricted courses in turn, on four labs and a student on loopback. Each run has fresh bytes, and checks what it reads.
# Usage: restricted-beside-open.sh PROGRAM RUNS. ONLY=open leaves the others out. It prints: step, kind, milliseconds.
set -eu
dw=$(realpath "$1") runs=$2 port=${PORT:-27400} work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
cd "$work"
export XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state HOME=$work
"$dw" authority init authority >/dev/null
"$dw" authority found authority --data n0 >/dev/null
for i in 0 1 2 3 4; do
	rights=() lab=(--always-on)
	[ $i = 4 ] && rights=(--no-store) lab=()
	"$dw" authority issue authority --campus "c$i" --out "c$i" "${rights[@]}" >/dev/null
	"$dw" node --credential "c$i" --data "n$i" --run-dir "r$i" --listen "127.0.0.1:$((port + i))" --api "127.0.0.1:$((port + 10 + i))" --join "127.0.0.1:$port" "${lab[@]}" 2>"log$i" &
done
lecturer=127.0.0.1:$((port + 10)) student=127.0.0.1:$((port + 14))
until "$dw" health --api $lecturer >/dev/null 2>&1; do sleep 1; done
sleep 10
"$dw" course reader-key --api $student >class 2>/dev/null || ONLY=open # an older program
timed() {
	local step=$1 began=${EPOCHREALTIME/./}
	shift
	"$@" >out 2>err || { cat err; exit 1; }
	echo "$step $kind $(((${EPOCHREALTIME/./} - began) / 100))" | sed -E 's/([0-9])$/.\1/'
}
seeks() { for at in $(seq 20000001 11000000 130000000); do curl -sf -r "$at-$((at + 499999))" -o "seek-$at" "$1"; done; }
for run in $(seq "$runs"); do
	kinds="open restricted"
	((run % 2)) || kinds="restricted open"
	for kind in ${ONLY:-$kinds}; do
		flags=() name=$kind-$run
		[ "$kind" = open ] || flags=(--readers class)
		rm -rf tiny many large copy
		mkdir tiny many large
		head -c 2000 /dev/urandom >tiny/notes
		head -c 8000000 /dev/urandom | split -b 4000 -a 3 - many/
		head -c 134217728 /dev/urandom >large/a
		head -c 134217728 /dev/urandom >large/b
		head -c 134217728 /dev/urandom >large/c
		for input in tiny many large; do timed "publish-$input" "$dw" publish $input --name "$name-$input" --api $lecturer "${flags[@]}"; done
		timed first-read-tiny curl -sf -o got "http://$student/files/$name-tiny/notes" && cmp got tiny/notes
		timed next-read-tiny curl -sf -o got "http://$student/files/$name-tiny/notes"
		timed fetch-many "$dw" fetch "$name-many" -o copy --api $student && diff -r copy many
		timed start-large curl -sf -r 0-499999 -o got "http://$student/files/$name-large/a" && cmp -n 500000 got large/a
		timed ten-seeks seeks "http://$student/files/$name-large/a" && cmp -n 500000 -i 0:64000001 seek-64000001 large/a
		timed read-large curl -sf -o got "http://$student/files/$name-large/b" && cmp got large/b
		timed reread-large curl -sf -o /dev/null "http://$student/files/$name-large/b"
		timed fetch-large "$dw" fetch "$name-large/c" -o fetched --api $student && cmp fetched large/c && rm fetched
		printf changed | dd of=large/a bs=1 seek=70000000 conv=notrunc status=none
		timed next-edition-large "$dw" publish large --name "$name-large" --api $lecturer
	done
done
