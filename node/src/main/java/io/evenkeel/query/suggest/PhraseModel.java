package io.evenkeel.query.suggest;

import io.evenkeel.query.parse.TermFrequencies;
import java.util.List;

/**
 * How likely a word is after others, by the "stupid backoff" of Brants and others (2007).
 *
 * @param counts of the words, and of their runs as the field's shingles spell them
 * @param total the field's words, and its distinct ones again
 */
record PhraseModel(TermFrequencies counts, double total, String separator, double discount) {
  /** That of the last of these words. */
  double likelihood(List<String> run) {
    if (run.size() == 1) {
      return (1 + count(run)) / total;
    }
    return count(run) > 0
        ? count(run) / Math.max(count(run), count(run.subList(0, run.size() - 1)))
        : backedOff(run.subList(1, run.size()));
  }

  /** As in OpenSearch, the discount applies once, however far it backs off. */
  private double backedOff(List<String> run) {
    return run.size() > 1 && count(run) == 0 ? likelihood(run) : discount * likelihood(run);
  }

  private double count(List<String> run) {
    return (double) counts.having(String.join(separator, run));
  }
}
