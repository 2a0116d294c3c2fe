# Changing a built-in analyzer

`jobs` [missed common plurals](bugs/plurals-miss-under-jobs.md). Mending that changes terms, and an index whose listings and queries are read in two ways gives wrong answers.

## The stemmer

The adverts of the City of New York, in three files from 2015 to 2026, have 2,629 pairs of a word and that word with a regular plural ending. A pair is missed if its terms differ.

| Stemmer | Pairs missed | Share of the plurals' uses |
|---|--:|--:|
| KStem | 231 | 14.1% |
| `Plurals` around KStem | 25 | 1.2% |

Those that are left were model-labelled. Most are no such pair: `new` and `news`, `good` and `goods`, `these` and `theses`, or misspellings. Three are verbs whose form is also an irregular plural: `lives`, `analyses` and `diagnoses` go with the nouns.

About 240 terms gain words that had another. Model-labelled, nearly all are a singular and its plural. A few join two senses, as `premises` with `premise`, `sales` with `sale` and `arms` with `arm`, which is the price of `mechanics` finding `mechanic`.
`news`, `goods`, `customs`, `means`, `corps` and `Queens` are listed to stay apart, and so is any word of three letters but a few, since most are names such as AWS and GIS.

Cutting every word down to a common stem, as Porter's stemmer does, needs no lists. It was not tried: it joins far more, and `nurse*` would no longer find `nurs`.

The first try took `es` off every word in `ches`, which broke `caches` and `niches`, though KStem had those right. A run over the regular plural of each word in KStem's dictionary found that, and `retirees`, which KStem turns into `retire`.

## One analysis for each index

| Where the version lives | Verdict |
|---|---|
| Nowhere: rebuild every index at the upgrade | Old and new routers would read queries differently while it rolls |
| In the analyzer's name, as `jobs2` | Every user would have to learn of it, and templates would keep the old one |
| In the settings | Exports and snapshots would carry it, and then be refused by the release before and by a cluster that is being upgraded |
| In the definition, beside the edition's number | Chosen. It changes only where a search index is built from nothing: at a creation, a restore or a redefinition |

The router takes the newest version that the cluster's feature level allows, so no old node meets a new one. A restored index therefore has the new terms, which only a `term` query on a `jobs` field can notice.

## Another Java or Lucene

These cannot be chosen for each index, since a process has one of each. So each server keeps to its own. A base's footer names them, and one that differs is rebuilt. Word counts are made from the index at each start, so they follow.

A router's analysis is stamped too, and a server that differs makes its own, for the index and the counts. An analysis without a stamp is of Java 25 and Lucene 10.6.1, so nothing new is sent today.
A node under others sends none for an index of the first version, which a release that knows no stamps might hold.

Two things stay while nodes differ. A router reads a query with its own Java. And a delete takes the words to uncount from its leader, so a count can be off by the few listings with newly assigned characters until that server restarts.
