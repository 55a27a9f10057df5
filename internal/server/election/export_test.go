package election

var NewCleanup = newCleanup
