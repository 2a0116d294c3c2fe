package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Each write is a request of its own, and ten in eleven replace one listing, with a new word. */
final class BusyId implements Trouble {
  static final int WRITES_PER_SECOND = 1_100;

  private static final Write BUSY = new Write(Write.Kind.ADD, Corpus.nearCopy(0, 0), 0);

  private final AtomicLong edits = new AtomicLong();
  private long requests;

  @Override
  public Optional<Supplier<List<Write>>> insteadOfBulk(int count) {
    return requests++ % 11 == 0
        ? Optional.empty()
        : Optional.of(() -> Collections.nCopies(count, BUSY));
  }

  @Override
  public int mostInABulk() {
    return 1;
  }

  @Override
  public boolean isVersioned(Write write) {
    return !write.equals(BUSY);
  }

  @Override
  public String ending(Write write) {
    return write.equals(BUSY) ? " edit" + edits.incrementAndGet() : "";
  }
}
