// Package patroni tests Patroni and PostgreSQL on members that fail. Its tests have the build tag patroni, and `make patroni-test` runs them.
package patroni
