package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.testing.SmallHeap;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchingUpTest {
  private static final int GROUPS = 80;
  private static final int LISTINGS_IN_GROUP = 3;
  private static final long INDEX = 7;
  private static final Marks MARKS = new Marks(1, List.of(new Marks.Counter(INDEX, 9)), 0, 0);

  @Test
  void theDeletesOfMoreThanTheHeapHoldsAreAppliedAtOnce(@TempDir Path folder) throws IOException {
    SmallHeap.assertRuns(64, Purge.class, folder);
  }

  static final class Purge {
    private Purge() {}

    public static void main(String[] args) {
      try (var store = Rescue.openStore(Path.of(args[0]), "cluster");
          var loop = new ThreadLoop("replication")) {
        List<Member> members =
            CompletableFuture.supplyAsync(
                    () ->
                        IntStream.range(0, GROUPS)
                            .mapToObj(id -> new Member(store, id, loop))
                            .toList(),
                    loop)
                .join();
        for (Member member : members) {
          loop.execute(() -> member.writeAll(new byte[1_000_000]));
          member.changes.acquireUninterruptibly(LISTINGS_IN_GROUP);
        }

        loop.execute(() -> members.forEach(member -> member.writeAll(null)));

        for (int group = 0; group < GROUPS; group++) {
          members.get(group).changes.acquireUninterruptibly(LISTINGS_IN_GROUP);
          assertThat(store.get(group, INDEX, Hashes.of("0"), "0")).matches(Listing::deleted);
        }
      }
    }
  }

  private static final class Member implements GroupLog.Observer {
    final Semaphore changes = new Semaphore(0);
    private final GroupLog log;

    Member(RecordStore store, int group, ThreadLoop loop) {
      log = GroupLog.empty(store, group, 0, loop, this);
    }

    /** Commits an entry for each listing. Without a source, it is a delete. */
    void writeAll(byte @Nullable [] source) {
      for (int n = 0; n < LISTINGS_IN_GROUP; n++) {
        String id = Integer.toString(n);
        long at = log.last().position() + 1;
        var listing =
            new Listing(INDEX, Hashes.of(id), id, source, at, false, at, 1, 1, Owner.of(0));
        List<Edit> edits = List.of(new Edit.Write(listing, source != null));
        log.append(LiveEntry.unanalysed(new Entry(new LogPoint(1, at), MARKS, edits, null)));
      }
      log.commit(log.last().position());
      advanced();
    }

    @Override
    public void applied(LogPoint point, List<Change> made) {
      changes.release(made.size());
    }

    @Override
    public void opened() {}

    @Override
    public void advanced() {
      log.apply(Long.MAX_VALUE, Long.MAX_VALUE);
    }
  }
}
