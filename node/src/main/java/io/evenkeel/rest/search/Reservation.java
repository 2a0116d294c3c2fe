package io.evenkeel.rest.search;

import io.evenkeel.query.SearchRequest;
import io.evenkeel.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/** Charges for a search once in each of its indexes, however often it is parsed. Thread-safe. */
final class Reservation {
  private final MemoryBudget.Claim payer;
  private final Map<String, Long> bytesByIndex = new HashMap<>();

  Reservation(MemoryBudget.Claim payer) {
    this.payer = payer;
  }

  synchronized SearchRequest cover(String index, SearchRequest search) {
    long more = SearchEndpoints.runningBytes(search) - bytesByIndex.getOrDefault(index, 0L);
    if (more > 0) {
      payer.add(more);
      bytesByIndex.merge(index, more, Long::sum);
    }
    return search;
  }
}
