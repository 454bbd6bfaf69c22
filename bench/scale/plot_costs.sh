#!/bin/bash
# Usage: plot_costs.sh OUTPUT.png REPORT...
# Plots the idle cost per server from the outputs of scale_benchmark, in order of fleet size. Requires gnuplot.
set -euo pipefail

output_path=$1
shift
rows=$(awk -F= '{ value[$1] = $2 }
  $1 == "idle_peers_max" {
    print value["servers"], value["idle_messages_per_s_mean"], value["idle_messages_per_s_max"],
      value["idle_bytes_per_s_mean"] / 1000, value["idle_bytes_per_s_max"] / 1000, value["idle_peers_mean"], $2
  }' "$@")

gnuplot >"$output_path" <<END
\$costs <<DATA
$rows
DATA
set terminal pngcairo size 1080,340 font ",10"
set multiplot layout 1,3 title "Cost per idle server, simulated, 80% sold"
set logscale xy
set autoscale xfix
set yrange [1:5000]
set xlabel "Servers"
set grid
set key top left
array titles = ["Messages a second, both directions", "KB/s, both directions", "Peers called in 30 s"]
do for [index = 1:3] {
  set title titles[index]
  plot \$costs using 1:(column(2 * index + 1)) with linespoints pointtype 7 title "busiest", \
    \$costs using 1:(column(2 * index)):xtic(1) with linespoints pointtype 5 title "mean"
}
END
