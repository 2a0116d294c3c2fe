# Trios

A whole cover took one pass on each of twelve neighbours, and cost 5.3 searches. Above 24 servers, each server is now in about three trios, and a cover takes three passes.
