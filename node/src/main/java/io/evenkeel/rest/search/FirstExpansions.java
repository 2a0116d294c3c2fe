package io.evenkeel.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Expansions.Known;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Lists;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.KeptNotes.Outcome;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the terms that each word of a point in time's searches stood for at its first use. Terms
 * come and go with writes, and other terms would move the listings between pages.
 *
 * <p>The keepers hold the terms in memory. A lasting note says that there were some, so that their
 * loss is noticed.
 *
 * @param user who searches, since users may see different terms
 */
record FirstExpansions(PageNotes notes, String user) {
  private static final Codec<Known> CODEC = Codec.of(Known.class);

  /** Takes a search with the terms of the moment. Blocks, and throws a 404 if any were lost. */
  MatchPages applyTo(MatchPages search) {
    if (search.expansions().isEmpty()) {
      return search;
    }
    if (!notes.areKept()) {
      requireNoEarlierPage(search.check());
      return search;
    }
    return search.withExpansions(Futures.all(Lists.map(search.expansions(), this::first)).join());
  }

  /** A cursor that has no score needs nothing of the page before. */
  private static void requireNoEarlierPage(SearchRequest page) {
    if (page.from() > 0 || (!page.plan().after().isEmpty() && CursorWeights.applyTo(page.plan()))) {
      throw CursorWeights.lost(
          "this point in time began before the end of an upgrade, so the terms that a word with [max_expansions] stood for on earlier pages are not known");
    }
  }

  private CompletableFuture<Known> first(Known now) {
    byte[] word = CODEC.encode(new Known(now.asked(), List.of()));
    String name = "terms %x %x".formatted(Hashes.of(user), Hashes.of(word, 0, word.length));
    String key = notes.key(name);
    return notes
        .has(name)
        .thenCompose(chosen -> chosen ? find(key) : completedFuture(CODEC.encode(now)))
        .thenCompose(terms -> keep(key, terms))
        .thenCompose(
            terms -> notes.leave(name, PageNotes.Kind.PLAIN).thenApply(_ -> CODEC.decode(terms)));
  }

  /** Gives those terms, or the ones that another page has just left. */
  private CompletableFuture<byte[]> keep(String key, byte[] terms) {
    return notes
        .kept()
        .remember(key, terms)
        .thenCompose(outcome -> outcome == Outcome.KEY_TAKEN ? find(key) : completedFuture(terms));
  }

  private CompletableFuture<byte[]> find(String key) {
    return notes
        .kept()
        .find(key)
        .thenApply(
            terms ->
                terms.orElseThrow(
                    () ->
                        CursorWeights.lost(
                            "the terms that a word with [max_expansions] stood for are no longer kept, so this point in time cannot search for it")));
  }
}
