# Plots the output of OutageSweep. Run it in the repository's root: gnuplot experiments/plot_outages.gp
set terminal svg size 820,480 font "sans,13" background "white"
set output "journal/rounds/failure-detection.svg"
set datafile separator ","
set title "Points: site timeouts of 2, 3, 3.25 (derived, circled), 5, 10, 20, 30 and 60 s"
set xlabel "Mean time to the seal, s"
set ylabel "Lost releases of that site, %"
set logscale x
set xrange [3:80]
set xtics (4, 6, 10, 20, 40, 60)
set yrange [-5:105]
set key outside title "One site's outage"
set grid
rows = "journal/rounds/failure-detection.csv"
plot for [outage in "1 2 3 5 10 20 30 60"] "< grep '^[^,]*,".outage.",' ".rows." | sort -t, -k3n" \
       using 3:4 with linespoints linewidth 2 pointtype 7 pointsize 0.4 title outage." s", \
     "< grep ^derived ".rows using 3:4 with points pointtype 6 pointsize 1.3 linecolor "black" notitle
