package io.evenkeel.store;

import io.evenkeel.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes one store's listings and entries, with their sources compressed.
 *
 * <p>A dictionary belongs to its store and to one index. It is durable there before any row needs
 * it, is {@linkplain DictionaryShedder deleted} once none does, and never leaves: all that is sent,
 * copied or backed up has the JSON. Thread-safe.
 */
public final class Compressor {
  /** Told of each source that has been compressed. */
  interface Listener {
    void compressed(long indexId, int jsonBytes);
  }

  /**
   * Below this feature level a store may go back to 0.3.0, which gives any index any dictionary.
   */
  static final int OWNED_DICTIONARIES_LEVEL = 18;

  /** Below this, waking another thread costs more than it saves. */
  private static final long WORTH_HELP_BYTES = 32 << 10;

  private final Disk disk;
  private final Listener listener;
  private final NavigableMap<Integer, ZstdDictionary> byNumber =
      new ConcurrentSkipListMap<>(Map.of(0, ZstdDictionary.NONE));

  /** The newest of each index. */
  private final Map<Long, ZstdDictionary> byIndex = new ConcurrentHashMap<>();

  /** Of the listings whose entries are prepared, and that the disk's thread has yet to come to. */
  private final AtomicLong preparedBytes = new AtomicLong();

  private volatile boolean on;
  private volatile boolean keepsToOwn;

  /** Whether it decompresses each source that it reads, so that no bad one gets into its store. */
  private boolean checksAtOnce;

  Compressor(Disk disk, Listener listener) {
    this.disk = disk;
    this.listener = listener;
  }

  /**
   * Gives a new store the dictionaries that a rescue has found. It blocks.
   *
   * @param on whether the damaged store compressed its sources
   */
  public static Compressor rescued(Disk disk, DictionaryRows found, boolean on) {
    Compressor compressor = withoutDictionaries(disk);
    for (ZstdDictionary each : found.whole()) {
      RecordStore.writeNow(disk, DictionaryRows.stepsToStore(each));
      compressor.add(each);
    }
    compressor.on = on;
    compressor.checksAtOnce = true;
    return compressor;
  }

  /** Reads the rows of a disk that has no dictionary. */
  public static Compressor withoutDictionaries(Disk disk) {
    return new Compressor(disk, (_, _) -> {});
  }

  /** Call it once the store's stamp durably has {@link RecordStore#FORMAT}. */
  void turnOn() {
    on = true;
  }

  /** Call it once the dictionary is durable. */
  void add(ZstdDictionary dictionary) {
    byNumber.put(dictionary.number(), dictionary);
    byIndex.merge(
        dictionary.indexId(),
        dictionary,
        (one, other) -> one.number() > other.number() ? one : other);
  }

  /** From now on, an index with no dictionary of its own has none. */
  void keepToOwnDictionaries() {
    keepsToOwn = true;
  }

  boolean keepsToOwn() {
    return keepsToOwn;
  }

  List<ZstdDictionary> stored() {
    return byNumber.values().stream().filter(ZstdDictionary::isStored).toList();
  }

  ZstdDictionary dictionaryOf(long indexId) {
    ZstdDictionary own = byIndex.get(indexId);
    ZstdDictionary newest = own != null || keepsToOwn ? own : byIndex.get(ZstdDictionary.NO_INDEX);
    return newest == null || newest.isRetired() ? ZstdDictionary.NONE : newest;
  }

  /** The row of an entry or a listing, compressed anew if it needs a retired dictionary. */
  byte[] renewed(byte[] row, boolean ofEntry) {
    if (!isCompressed(row)) {
      return row;
    } else if (ofEntry) {
      Entry entry = entryIn(row);
      return entry.written().stream().anyMatch(Compressor::needsRetired) ? encode(entry) : row;
    }
    Listing listing = listingIn(row);
    return needsRetired(listing) ? encode(listing) : row;
  }

  private static boolean needsRetired(Listing listing) {
    Source source = listing.json();
    return source != null && source.needsRetiredDictionary();
  }

  Compressed compress(byte[] json, long indexId) {
    Compressed compressed = Compressed.of(this, dictionaryOf(indexId), json);
    listener.compressed(indexId, json.length);
    return compressed;
  }

  StoreException condemn(String why) {
    return disk.condemn(why);
  }

  /**
   * Gives what the disk's thread is to encode an entry with, once. If much waits for that thread, a
   * spare core starts on the entry's listings, from their end.
   */
  Supplier<byte[]> prepare(Entry entry) {
    List<Listing> listings = entry.written();
    long bytes = listings.stream().mapToLong(Listing::bytes).sum();
    if (preparedBytes.addAndGet(bytes) >= WORTH_HELP_BYTES && on && bytes > 0) {
      disk.ifCoresAreSpare(() -> listings.reversed().forEach(this::compressed));
    }
    return () -> {
      preparedBytes.addAndGet(-bytes);
      return encode(entry);
    };
  }

  public byte[] encode(Listing listing) {
    return on && !listing.deleted()
        ? RecordStore.LISTING.encode(compressed(listing), RecordStore.FORMAT)
        : RecordStore.LISTING.encode(listing);
  }

  byte[] encode(Entry entry) {
    return on
        ? RecordStore.ENTRY.encode(replacing(entry, this::compressed), RecordStore.FORMAT)
        : RecordStore.ENTRY.encode(entry);
  }

  /** As {@link #listingIn}, but null if only its source cannot be read. */
  public @Nullable Listing listingIfWhole(byte[] row) {
    Listing stored = RecordStore.LISTING.decodeAsStored(row);
    try {
      return isCompressed(row) ? readable(stored) : stored;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Throws {@link MalformedException}, also if the store lacks the dictionary. */
  public Listing listingIn(byte[] row) {
    Listing stored = RecordStore.LISTING.decodeAsStored(row);
    return isCompressed(row) ? readable(stored) : stored;
  }

  public Entry entryIn(byte[] row) {
    Entry stored = RecordStore.ENTRY.decodeAsStored(row);
    return isCompressed(row) ? replacing(stored, this::readable) : stored;
  }

  /** For the row of a listing or an entry. */
  public static boolean isCompressed(byte[] row) {
    return RowCodec.formatOf(row) == RecordStore.FORMAT;
  }

  private Listing compressed(Listing listing) {
    Source source = listing.json();
    return source == null
        ? listing
        : listing.withJson(new Source(source.compressedBy(this, listing.indexId())));
  }

  private Listing readable(Listing stored) {
    byte @Nullable [] bytes = stored.source();
    if (bytes == null) {
      return stored;
    }
    Compressed source = Compressed.read(this, bytes, this::numbered);
    if (checksAtOnce && source.decompressIfSound() == null) {
      throw new MalformedException(Compressed.UNSOUND);
    }
    return stored.withJson(new Source(source));
  }

  private ZstdDictionary numbered(int number) {
    ZstdDictionary dictionary = byNumber.get(number);
    if (dictionary == null) {
      throw new MalformedException("its dictionary, number " + number + ", is missing");
    }
    return dictionary;
  }

  private static Entry replacing(Entry entry, UnaryOperator<Listing> change) {
    var edits = new ArrayList<Edit>(entry.edits().size());
    for (Edit edit : entry.edits()) {
      edits.add(
          edit instanceof Edit.Write(Listing listing, boolean first)
              ? new Edit.Write(change.apply(listing), first)
              : edit);
    }
    return new Entry(entry.point(), entry.marks(), edits, entry.receipt(), entry.millis());
  }
}
