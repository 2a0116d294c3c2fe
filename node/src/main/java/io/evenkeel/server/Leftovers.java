package io.evenkeel.server;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.store.Edit;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.RescuedCopy;
import io.evenkeel.store.SetAside;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writes that only this server has, because holders of a group were declared lost and the group
 * went on without them. Its copy is about to be replaced or deleted, so they are {@linkplain
 * SetAside set aside} first. After a fork that may be any write that it has. It blocks, and is for
 * one thread.
 */
final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
  private static final int PAGE_LISTINGS = 1_000;

  /** How a version here compares with the cluster's. */
  private enum Age {
    NOT_NEWER,
    NEWER,
    /** The cluster's was written later, but has no higher number, as one from a backup would. */
    CONTESTED
  }

  private record Written(
      long term, long seqNo, long version, boolean external, boolean deleted, long checksum) {
    static final Written NEVER = new Written(-1, 0, 0, false, true, 0);

    static Written of(Listing it) {
      return new Written(
          it.term(), it.seqNo(), it.version(), it.external(), it.deleted(), checksumOf(it));
    }

    private static long checksumOf(Listing listing) {
      byte[] source = listing.source();
      if (source == null) {
        return -1;
      }
      var crc = new CRC32C();
      crc.update(source);
      return crc.getValue();
    }

    Age ageOf(Listing own, Trust trust) {
      Age byTerms = trust == Trust.NONE ? Age.NOT_NEWER : ageByTerms(own);
      return trust == Trust.FULL || byTerms != Age.NOT_NEWER ? byTerms : ageByContent(own);
    }

    private Age ageByTerms(Listing own) {
      if (external && own.external() && version != own.version()) {
        return version < own.version() ? Age.NEWER : Age.NOT_NEWER;
      } else if (term != own.term() ? term < own.term() : seqNo < own.seqNo()) {
        return Age.NEWER;
      }
      boolean mayBeOlder =
          version < own.version()
              || (own.external() && version == own.version() && checksum != checksumOf(own));
      return !deleted && mayBeOlder ? Age.CONTESTED : Age.NOT_NEWER;
    }

    private Age ageByContent(Listing own) {
      if (own.external() && (external || equals(NEVER)) && version < own.version()) {
        return Age.NEWER;
      } else if (checksum == checksumOf(own) || (deleted && own.deleted())) {
        return Age.NOT_NEWER;
      }
      return equals(NEVER) ? Age.NEWER : Age.CONTESTED;
    }
  }

  /** One index's listings of a copy here that now belong to one group. */
  private record Piece(int own, int heir, long indexId, Trust trust) {}

  /** Asks a server for a page, and gives null if it does not answer. */
  interface Servers {
    @Nullable ScanPage scan(ServerInfo server, ScanGroup request);
  }

  private final RecordStore store;
  private final SetAside.DataFolder data;
  private final ClusterMap kept;
  private final @Nullable ServerInfo formerSelf;
  private final Servers servers;
  private Trust trust;

  /** The server that has shown what it has of each piece. That proves nothing once it is gone. */
  private final Map<Piece, Integer> witnesses = new HashMap<>();

  /** The pieces of indexes that the cluster lacks, which have been set aside whole. */
  private final Set<Piece> unshared = new HashSet<>();

  private boolean foundAny;

  /**
   * Takes this server's data folder and name. The store must still have the map that it was written
   * under.
   */
  Leftovers(RecordStore store, Path data, String name, Servers servers, Trust trust) {
    this.trust = trust;
    this.store = store;
    this.data = SetAside.in(data);
    this.servers = servers;
    kept = new KeptMap(store).read(name);
    formerSelf = kept.serverNamed(name);
  }

  Trust trust() {
    return trust;
  }

  boolean foundAny() {
    return foundAny;
  }

  /** Compares what it can, and says whether that was all. */
  boolean compare(ClusterMap map) {
    // An earlier checkpoint of a server that was disowned may be of the same fork.
    if (MapMerger.conflict(map, kept) != null) {
      trust = Trust.NONE;
    }
    boolean done = true;
    for (int own : kept.laidOut() ? store.groups() : List.<Integer>of()) {
      Group before = kept.group(kept.ranges().ancestorOf(own));
      if (trust == Trust.NONE || wentOnWithout(before, map)) {
        for (long indexId : indexesToCompare(before, map)) {
          for (int heir : heirsOf(own, indexId, map)) {
            done &= compare(new Piece(own, heir, indexId, trustIn(before, map)), map);
          }
        }
      }
    }
    return done;
  }

  /** A write takes two servers, so one lost holder cannot have taken any apart from the rest. */
  private Trust trustIn(Group before, ClusterMap map) {
    int lost = before.holders().size() - map.holdersLeft(before).size();
    return trust == Trust.ONLY_IF_NEWER && lost < 2 ? Trust.FULL : trust;
  }

  /** An index that has been deleted counts too, unless the cluster had all its writes till then. */
  private List<Long> indexesToCompare(Group before, ClusterMap map) {
    boolean hadAll = trustIn(before, map) == Trust.FULL && !map.holdersLeft(before).isEmpty();
    return Stream.concat(
            trust == Trust.NONE ? Stream.empty() : map.indexes().stream(),
            hadAll ? Stream.empty() : kept.indexes().stream())
        .map(IndexInfo::id)
        .distinct()
        .toList();
  }

  private boolean wentOnWithout(Group before, ClusterMap map) {
    List<Integer> left = map.holdersLeft(before);
    return left.isEmpty()
        || (formerSelf != null
            && before.holders().contains(formerSelf.id())
            && !left.contains(formerSelf.id()));
  }

  /** None if the copy has no listing of that index. */
  private List<Integer> heirsOf(int own, long indexId, ClusterMap map) {
    boolean noneLogged = unapplied(own, indexId).isEmpty();
    try (RecordReader.Scan scan = store.scan(own, indexId);
        Stream<Listing> spares = new RescuedCopy(store, own, indexId).spares()) {
      return scan.depth() == RecordReader.Scan.NOT_HELD
              || (noneLogged && scan.next() == null && spares.findAny().isEmpty())
          ? List.of()
          : map.ranges().heirsOf(own, scan.depth());
    }
  }

  /** Returns false if the group does not answer. */
  private boolean compare(Piece piece, ClusterMap map) {
    Integer witness = witnesses.get(piece);
    if (witness != null && map.server(witness).state() != ServerInfo.State.GONE) {
      return true;
    }
    if (!isShared(piece.indexId, map)) {
      if (unshared.add(piece)) {
        setAside(piece, map, Map.of(), Age.NEWER, "");
        var _ = SetAside.writeCatalog(data, kept);
      }
      return true;
    }
    for (int server : map.serving(map.group(piece.heir))) {
      Optional<Map<String, Written>> theirs = versionsOf(piece, map, map.server(server));
      if (theirs.isPresent()) {
        setAside(piece, map, theirs.get(), Age.NEWER, "");
        setAside(piece, map, theirs.get(), Age.CONTESTED, "-contested");
        witnesses.put(piece, server);
        return true;
      }
    }
    return false;
  }

  /** Each side of a fork can give the same id to an index of its own. */
  private boolean isShared(long indexId, ClusterMap map) {
    IndexInfo theirs = map.index(indexId);
    if (theirs == null || trust != Trust.NONE) {
      return theirs != null;
    }
    IndexInfo own = requireNonNull(kept.index(indexId));
    return theirs.createdMillis() == own.createdMillis() && theirs.name().equals(own.name());
  }

  private void setAside(
      Piece piece, ClusterMap map, Map<String, Written> theirs, Age age, String suffix) {
    Function<Listing, Written> there = own -> theirs.getOrDefault(own.id(), Written.NEVER);
    Predicate<Listing> ofAge = own -> there.apply(own).ageOf(own, piece.trust) == age;
    Predicate<Listing> deletes = own -> own.deleted() && !there.apply(own).deleted;
    Predicate<Listing> edits =
        own ->
            !own.deleted()
                && own.external()
                && !there.apply(own).deleted
                && own.version() == there.apply(own).version;
    write(
        piece,
        map,
        all -> all.filter(ofAge.and(edits)),
        (name, listings) -> SetAside.writeEdits(data, name + suffix, listings));
    write(
        piece,
        map,
        all -> all.filter(ofAge.and(deletes.or(edits).negate())),
        (name, listings) -> SetAside.write(data, name + suffix, listings));
    write(
        piece,
        map,
        all ->
            all.filter(ofAge.and(deletes))
                .map(
                    own -> new SetAside.Delete(own, there.apply(own).term, there.apply(own).seqNo)),
        (name, lines) -> SetAside.writeDeletes(data, name + suffix, lines));
  }

  @SuppressWarnings("NullAway") // The stream ends before the null.
  private <T> void write(
      Piece piece,
      ClusterMap map,
      Function<Stream<Listing>, Stream<T>> choice,
      BiFunction<String, Iterable<T>, Path> file) {
    Map<String, Listing> logged = unapplied(piece.own, piece.indexId);
    boolean flawed = store.isFlawed(piece.own);
    var rescued = new RescuedCopy(store, piece.own, piece.indexId);
    try (Stream<Listing> spares = rescued.spares();
        RecordReader.Scan scan =
            store.scanFrom(piece.own, piece.indexId, map.ranges().firstHash(piece.heir))) {
      Predicate<Listing> inHeir = listing -> map.ranges().groupOf(listing.hash()) == piece.heir;
      Stream<Listing> applied =
          Stream.iterate(scan.next(), Objects::nonNull, _ -> scan.next()).takeWhile(inHeir);
      Stream<Listing> unapplied = logged.values().stream().filter(inHeir);
      Stream<Listing> all =
          flawed
              ? rescued.newestOf(
                  Stream.concat(Stream.concat(unapplied, applied), spares.filter(inHeir)))
              : Stream.concat(applied.filter(each -> !logged.containsKey(each.id())), unapplied);
      // A fork may have split a group further than the map has.
      int group = Math.max(piece.own, piece.heir);
      // A file from before the damage may have more, and must not be replaced.
      String name =
          flawed
              ? SetAside.name(piece.indexId, group, rescued.point()) + "-rescued"
              : SetAside.name(piece.indexId, group, scan.point());
      Iterator<T> lines = choice.apply(all).iterator();
      if (lines.hasNext()) {
        foundAny = true;
        LOG.error(
            "Group {} went on without writes that only this server has. They are in the data folder's {}",
            piece.heir,
            file.apply(name, () -> lines));
      }
    }
  }

  /**
   * By id. After a power cut, acknowledged writes may be only in the log. It is read before a scan
   * opens, so that no entry is applied unseen in between.
   */
  private Map<String, Listing> unapplied(int group, long indexId) {
    var listings = new LinkedHashMap<String, Listing>();
    store.readUnapplied(
        group,
        entry -> {
          for (Edit edit : entry.edits()) {
            if (edit instanceof Edit.Write write && edit.indexId() == indexId) {
              listings.put(edit.id(), write.listing());
            }
          }
        });
    return listings;
  }

  /** By id. */
  private Optional<Map<String, Written>> versionsOf(
      Piece piece, ClusterMap map, ServerInfo server) {
    Map<String, Written> versions = new HashMap<>();
    long last = map.ranges().lastHash(piece.heir);
    for (Long from = map.ranges().firstHash(piece.heir); from != null; ) {
      ScanPage page =
          servers.scan(server, new ScanGroup(piece.heir, piece.indexId, from, last, PAGE_LISTINGS));
      if (page == null) {
        return Optional.empty();
      }
      page.listings().forEach(each -> versions.put(each.id(), Written.of(each)));
      from = page.next();
    }
    return Optional.of(versions);
  }
}
