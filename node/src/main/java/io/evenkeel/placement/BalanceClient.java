package io.evenkeel.placement;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks the servers how level the words are. Thread-safe. */
public interface BalanceClient {
  /** The totals, and the {@code size} least level tracked words. */
  CompletableFuture<Balance> balance(int size);

  /** The counts of the word with that {@linkplain io.evenkeel.schema.Schema#keyOf key}. */
  CompletableFuture<WordBalance> word(long key);

  /** The least level words against the servers, which share rows if there are more than that. */
  CompletableFuture<HeatMap> heatMap(int words, int maxRows);

  /**
   * The words that no move can level. It asks one server, and gives none if that one takes longer.
   */
  CompletableFuture<List<String>> unlevelable(Duration patience);

  /** The listings that each server serves, by name. One that takes over a second is left out. */
  CompletableFuture<Map<String, Integer>> listings();
}
