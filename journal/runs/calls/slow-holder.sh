#!/bin/bash
# One turn of the sections of slow-holder.diff, on 32 cores: slow-holder.sh CHECK PROGRAM
out=$(mktemp -d)
on() { taskset -c "$1" "$check" -dir /dev/shm -only "${@:2}" "$program" 2>&1 | grep -i '^slow\|wrong\|fail' >> "$out/$1"; }
check=$1 program=$2
on 0-7 slow,away -keepers 3 &
on 8-15 slow,away -keepers 6 &
on 16-23 slow,home -keepers 12 &
on 24-31 slow,away -keepers 12 -laptop 1gbit -slow 100mbit &
wait
cat "$out"/{0-7,8-15,16-23,24-31} | sed 's/^slow //'
rm -r "$out"
