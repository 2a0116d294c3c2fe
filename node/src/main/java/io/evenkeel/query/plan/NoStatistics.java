package io.evenkeel.query.plan;

import java.util.Collection;
import java.util.List;

/**
 * Knows no term, so all weigh the same, and tells whether any was asked for. One is for one parse.
 */
public final class NoStatistics implements TermStatistics {
  private boolean wanted;

  public boolean wanted() {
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
