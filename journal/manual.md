# The manual's structure

**Problem.** The README and `docs/` had 62,000 words by `wc -w`, of which 44,500 were outside the formats and the architecture. There was no tutorial, and known issues took two thirds of the README.
Each bug fix had added its branch to a page, so a reader could not find the procedure among the exceptions.

| Option | Result |
|---|---|
| Shorten each sentence | The former pages did this. They dropped subjects and verbs, and kept every branch |
| Delete the details | Not tried. Thresholds, limits and methods that still hold would be lost |
| **Split by reader** | 820 words in the README, and 16,800 in `docs/`. The details are in `docs/internals/`, mostly on a page of the same name |

A user page says what happens and what to do. A sentence stays there only if it changes what a user does. Recovery is one page that starts from the symptom, because an operator knows the message and not the mechanism.

The tutorial's commands ran from an unpacked release archive, on other ports. So did the procedures for an empty disk, for reboots with a lost voter, for a lost majority and for `NOSPACE`, and a quota on the prefix of Events.

**Costs.** A topic now has two pages, which can disagree. The internals pages are the former text, moved with few changes, and are as dense as before.
The Kubernetes sizing rules are estimates from single runs.

**Next.** Have a reader who knows only the manual follow it, and fix what stops them. Replace the Kubernetes estimates with results of `levee-bench`.
