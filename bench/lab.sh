#!/bin/bash
# Runs two real scenarios side by side, and summarizes their late requests. bench/lab.env has the switches.
source bench/lab.env
index=0
for seed in 400010 400017; do
  directory=/dev/shm/lab$seed; rm -rf $directory $directory.trace; mkdir $directory.trace
  /usr/bin/python3 - $seed <<'P'
import sys, json
sys.path.insert(0, 'bench/slo')
from scenario_generator import *
seed = int(sys.argv[1]); s = generate_scenario(seed, draw_traits(seed)); del s['environment']
s['duration_s'] = 20; s['events'][0]['at_s'] = 3; s['expect'] = {'min_attainment': 0.999}
json.dump(s, open(f'/dev/shm/lab{seed}.json', 'w'))
P
  TRACE_DIRECTORY=$directory.trace taskset -c $((index * 10))-$((index * 10 + 9)) /usr/bin/python3 tools/run_scenario.py build/release/fedpool $directory.json \
    --encrypt-links --base-port $((26000 + index * 400)) --output-directory $directory > $directory.log 2>&1 &
  index=$((index + 1))
done
wait
/usr/bin/python3 bench/lab_summary.py /dev/shm/lab400010 /dev/shm/lab400017
