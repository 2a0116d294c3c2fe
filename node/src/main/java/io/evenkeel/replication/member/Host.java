package io.evenkeel.replication.member;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.replication.SlowWrites;
import io.evenkeel.replication.leases.Neighbours;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.store.EntryHistory;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the groups on one server share. Only {@link #map} may be read off the loop. */
public final class Host {
  private static final Logger LOG = LoggerFactory.getLogger(Host.class);

  public final Replica self;
  public final ReplicationParts parts;
  public final Loop loop;
  public final RecordStore store;
  public final EntryHistory history;
  public final IndexProgress index;
  public final Neighbours neighbours;

  public final IndexWaits indexWaits;
  public final SlowWrites slowCommits;
  public final Reentry reentry = new Reentry(this);
  public final Notices notices;
  final Rivals rivals = new Rivals(this);

  /** The map that this server acts on, which can trail the newest that it has. */
  public volatile ClusterMap map = ClusterMap.EMPTY;

  public Host(Replica self, ReplicationParts parts, Loop loop) {
    this.self = self;
    this.parts = parts;
    this.loop = loop;
    store = parts.store();
    history = new EntryHistory(store);
    index = parts.index();
    slowCommits = new SlowWrites("commit", loop);
    notices = new Notices(loop);
    indexWaits = new IndexWaits(loop);
    neighbours =
        new Neighbours(
            self, loop, parts.network(), parts.headroom(), parts.idlePart(), store::space);
  }

  /**
   * Reads on another thread, and goes on with the result on the loop. A read that fails has failed
   * the store, which ends this run, so nothing then follows.
   */
  public <T> void offLoop(Supplier<T> reading, Consumer<T> then) {
    offLoop(reading, then, false);
  }

  /** The same. If what follows is {@code brief}, the reading thread may do that too. */
  public <T> void offLoop(Supplier<T> reading, Consumer<T> then, boolean brief) {
    Executor back = brief ? loop::executeHere : loop;
    parts
        .readers()
        .execute(
            () -> {
              try {
                T result = reading.get();
                back.execute(() -> then.accept(result));
              } catch (StoreException e) {
                LOG.debug("A read failed", e);
              }
            });
  }

  /** Starts the work on the loop. Any thread may call. */
  public <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, loop).thenCompose(started -> started);
  }

  public long now() {
    return loop.nowNanos();
  }

  public void send(int server, Message message) {
    if (server < map.servers().size()) {
      parts.network().send(map.server(server).address(), message);
    }
  }

  /** Whether the map says that this run has ended: its server started again, or is gone. */
  public boolean ended(Replica replica) {
    ServerInfo info = map.server(replica.server());
    return info.bootId() != replica.bootId() || info.state() == ServerInfo.State.GONE;
  }

  public String name(int server) {
    return map.server(server).name();
  }
}
