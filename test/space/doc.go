// Package space tests member processes with quotas, and on small file systems that really fill.
// On Linux it runs in its own user and mount namespace, where it can mount a tmpfs without privileges.
package space
