module github.com/windsnap/windsnap/experiments/running-sum

go 1.26
