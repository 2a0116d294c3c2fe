package io.evenkeel.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Times that only rise, each under a number that is not negative. Confined to one thread. */
public final class KeptTimes {
  record KeptTime(long millis) {}

  private static final RowCodec<KeptTime> ROW = new RowCodec<>(KeptTime.class);

  private final RecordStore store;
  private final Map<Long, Long> byNumber = new HashMap<>();

  public KeptTimes(RecordStore store) {
    this.store = store;
    try (Disk.Cursor rows =
        store.disk().cursor(Disk.Table.LOG, Keys.time(0), Keys.time(Long.MAX_VALUE))) {
      for (Disk.Row row; (row = rows.next()) != null; ) {
        byNumber.put(Keys.number(row.key(), 0), store.decode(ROW, row.value()).millis);
      }
    }
  }

  /** The time under that number, or 0. */
  public long millis(long number) {
    return byNumber.getOrDefault(number, 0L);
  }

  /** Gives the later of this time and the kept one, once that is durable. */
  public CompletableFuture<Long> raise(long number, long millis) {
    long raised = byNumber.merge(number, millis, Math::max);
    var put =
        new Disk.Step.Put(Disk.Table.LOG, Keys.time(number), ROW.encode(new KeptTime(raised)));
    var durable = new CompletableFuture<Long>();
    store.disk().writeAndSync(List.of(put), () -> durable.complete(raised));
    return durable;
  }
}
