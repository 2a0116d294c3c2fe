package io.evenkeel.search;

import io.evenkeel.query.plan.TermStatistics;
import java.util.Collection;
import java.util.List;

/** Stands in for statistics that have not arrived, and tells whether one parse wanted any. */
final class NoStatistics implements TermStatistics {
  private boolean wanted;

  boolean wanted() {
    return wanted;
  }

  @Override
  public long docCount(String field) {
    return unknown(0L);
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return unknown(0L);
  }

  @Override
  public long docFreq(String field, String term) {
    return unknown(0L);
  }

  @Override
  public Collection<String> terms(String field) {
    return unknown(List.of());
  }

  private <T> T unknown(T nothing) {
    wanted = true;
    return nothing;
  }
}
