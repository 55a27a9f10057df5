package config

const defaultWitnessDirectory = "/dev/shm/levee"
