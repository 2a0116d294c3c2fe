package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** For two seconds in ten by the clock, every part adds only near-copies of the same listing. */
final class Herding implements Trouble {
  private static final int PERIOD_SECONDS = 10;
  private static final int BURST_SECONDS = 2;

  private final Part part;
  private long copies;

  Herding(Part part) {
    this.part = part;
  }

  @Override
  public Optional<Supplier<List<Write>>> insteadOfBulk(int count) {
    long second = Instant.now().getEpochSecond();
    if (second % PERIOD_SECONDS >= BURST_SECONDS) {
      return Optional.empty();
    }
    List<Write> bulk =
        LongStream.range(copies, copies + count)
            .map(
                copy ->
                    Corpus.nearCopy(second / PERIOD_SECONDS, copy * part.count() + part.index()))
            .mapToObj(number -> new Write(Write.Kind.ADD, number, 0))
            .toList();
    copies += count;
    return Optional.of(() -> bulk);
  }
}
