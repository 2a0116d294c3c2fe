package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether the store in a folder is damaged, and moves one that is out of the way. */
public record RocksFolder(Path path) {
  static final long SMALL_FILES_BYTES = 1 << 20;
  private static final Comparator<Path> BY_NUMBER =
      Comparator.comparingInt((Path each) -> each.toString().length())
          .thenComparing(Comparator.naturalOrder());
  private static final Logger LOG = LoggerFactory.getLogger(RocksFolder.class);
  private static final int PAGE_BYTES = 4 << 10;
  private static final String DAMAGE_MARK = "DAMAGED";
  private static final String CONDEMNED_MARK = "CONDEMNED";
  private static final String FAILED_READ_MARK = "UNREADABLE";
  private static final String UNRESCUED_MARK = "UNRESCUED";
  private static final Pattern DATA_FILE = Pattern.compile("[0-9]+\\.(blob|sst)");
  private static final String IDENTITY = "IDENTITY";
  static final String CURRENT = "CURRENT";
  private static final Pattern MANIFEST = Pattern.compile("MANIFEST-([0-9]{1,18})\n");

  static boolean isDamage(Exception e) {
    Status status = e instanceof RocksDBException rocks ? rocks.getStatus() : null;
    return status != null && status.getCode() == Status.Code.Corruption;
  }

  /**
   * Judges a failed read. A missing file is damage, and so is a second failure with no sound round
   * of the files in between, which is how a disk reports a bad sector.
   */
  boolean readFoundDamage(Exception failure) {
    Matcher named = DATA_FILE.matcher(String.valueOf(failure.getMessage()));
    if (isDamage(failure) || (named.find() && Files.notExists(path.resolve(named.group())))) {
      return true;
    }
    try {
      boolean again = Files.exists(path.resolve(FAILED_READ_MARK));
      Files.writeString(path.resolve(FAILED_READ_MARK), "");
      return again && files().stream().allMatch(Files::isReadable);
    } catch (IOException e) {
      failure.addSuppressed(e);
      return false;
    }
  }

  /** Notes that every file has been read. */
  void forgetFailedRead() throws IOException {
    Files.deleteIfExists(path.resolve(FAILED_READ_MARK));
  }

  /**
   * When the file system made a file that RocksDB writes only once. No program can set that time on
   * a copy. Where none is kept, Java gives the time of the write.
   */
  long birthNanos() throws IOException {
    return Files.readAttributes(path.resolve(IDENTITY), BasicFileAttributes.class)
        .creationTime()
        .to(TimeUnit.NANOSECONDS);
  }

  public List<Path> files() throws IOException {
    try (Stream<Path> all = Files.list(path)) {
      return all.filter(file -> Files.isRegularFile(file) && !Reserves.include(file)).toList();
    }
  }

  static RocksDBException damage(String why) {
    return new RocksDBException(why, new Status(Status.Code.Corruption, Status.SubCode.None, why));
  }

  /**
   * Throws if the store is known to be damaged, or lacks a write that was synced. It changes no
   * sound record, whereas opening the store for writing discards the log from its first bad record
   * on.
   *
   * <p>A sound store loses the tables and blob files that its manifest does not name. An opening
   * that was cut short leaves those, and the next may need their room.
   */
  void check(RocksSettings settings, SyncMark mark) throws IOException, RocksDBException {
    for (Path unused : unusedIfSound(settings, mark)) {
      new Reserves(path).reclaim(unused);
    }
  }

  private List<Path> unusedIfSound(RocksSettings settings, SyncMark mark)
      throws IOException, RocksDBException {
    if (Files.exists(path.resolve(DAMAGE_MARK))) {
      throw damage("a read found it damaged");
    }
    try {
      checkFiles(mark);
      return checkReplay(settings, mark.read());
    } catch (IOException | RocksDBException e) {
      if (readFoundDamage(e)) {
        throw damage(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  /** Throws unless it is safe to let RocksDB read the manifest and the logs. */
  public void checkFiles(SyncMark mark) throws IOException, RocksDBException {
    boolean marked = mark.read().isPresent();
    if (marked && Files.notExists(path.resolve(CURRENT))) {
      throw damage(CURRENT + " is missing");
    }
    checkManifest(mark);
    checkLogs(marked);
  }

  /** Returns the data files that are known to be unused. */
  private List<Path> checkReplay(RocksSettings settings, OptionalLong synced)
      throws IOException, RocksDBException {
    if (synced.isEmpty()) {
      return List.of();
    }
    var handles = new ArrayList<ColumnFamilyHandle>();
    try (RocksDB db =
        RocksDB.openReadOnly(settings.database(), path.toString(), settings.tables(), handles)) {
      handles.forEach(ColumnFamilyHandle::close);
      long missing = synced.getAsLong() - db.getLatestSequenceNumber();
      if (missing > 0) {
        throw damage(
            "its log is missing or unreadable for the last " + missing + " synced changes");
      }
      return unusedBy(db);
    }
  }

  private List<Path> unusedBy(RocksDB db) throws IOException, RocksDBException {
    Set<Path> live =
        db.getLiveFiles(/* flushMemtable= */ false).files.stream()
            .map(name -> Path.of(name).getFileName())
            .collect(toSet());
    return files().stream()
        .filter(file -> DATA_FILE.matcher(file.getFileName().toString()).matches())
        .filter(file -> !live.contains(file.getFileName()))
        .toList();
  }

  /** Call it once the store is open, so that the next {@link #check} notices a shorter manifest. */
  void noteManifest(RocksDB db, SyncMark mark) throws IOException, RocksDBException {
    mark.writeManifest(
        manifestNumber(), db.getLiveFiles(/* flushMemtable= */ false).manifestFileSize);
  }

  public boolean hasSoundManifest() throws IOException {
    try (var mark = new SyncMark(path)) {
      checkManifest(mark);
      return Files.exists(path.resolve(CURRENT));
    } catch (RocksDBException _) {
      return false;
    }
  }

  private void checkManifest(SyncMark mark) throws IOException, RocksDBException {
    if (Files.exists(path.resolve(CURRENT))) {
      long number = manifestNumber();
      Path manifest = path.resolve(String.format(Locale.ROOT, "MANIFEST-%06d", number));
      if (Files.notExists(manifest)) {
        throw damage(manifest.getFileName() + " is missing");
      }
      new RocksLogFile(manifest).check(mark.manifestLength(number));
    }
  }

  private long manifestNumber() throws IOException, RocksDBException {
    Matcher name = MANIFEST.matcher(Files.readString(path.resolve(CURRENT), ISO_8859_1));
    if (!name.matches()) {
      throw damage(CURRENT + " names no manifest");
    }
    return Long.parseLong(name.group(1));
  }

  /** With a mark, a bad record in a write-ahead log is damage only if the replay ends too soon. */
  private void checkLogs(boolean marked) throws IOException, RocksDBException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(path, "[0-9]*.log")) {
      for (Path log : logs) {
        if (marked) {
          new RocksLogFile(log).exposeBadRecords();
        } else {
          new RocksLogFile(log).check(0);
        }
      }
    }
  }

  /**
   * Makes the next {@link #check} fail.
   *
   * @param condemned whether the store holds something wrong that no checksum shows
   */
  void markDamaged(String why, boolean condemned) throws IOException {
    if (condemned) {
      DurableFiles.replace(path.resolve(CONDEMNED_MARK), "");
    }
    Files.writeString(path.resolve(DAMAGE_MARK), why + "\n");
  }

  public boolean isCondemned() {
    return Files.exists(path.resolve(CONDEMNED_MARK));
  }

  void setAside(String why) throws IOException {
    Path aside;
    int number = 1;
    do {
      aside = path.resolveSibling(asidePrefix() + number++);
    } while (Files.exists(aside));
    LOG.error(
        "The record store is damaged ({}). Moving it to {}, starting empty, and reading back what is sound",
        why,
        aside);
    Reserves.delete(path);
    DurableFiles.replace(path.resolve(UNRESCUED_MARK), "");
    if (!renamedTo(aside)) {
      moveFilesTo(aside, why);
    }
    DurableFiles.createFolder(path);
  }

  /** A mount point cannot be renamed, and a link must go on leading to its disk. */
  private boolean renamedTo(Path aside) throws IOException {
    if (Files.isSymbolicLink(path)) {
      return false;
    }
    try {
      Files.move(path, aside, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  /** The copy is whole before anything is deleted, and the folder is damaged until it is empty. */
  private void moveFilesTo(Path aside, String why) throws IOException {
    markDamaged(why, false);
    Path draft = path.resolveSibling(path.getFileName() + ".moving");
    IOUtils.rm(draft);
    Files.createDirectories(draft);
    for (Path file : files()) {
      try (FileChannel in = FileChannel.open(file)) {
        DurableFiles.write(
            draft.resolve(file.getFileName()),
            out -> copyReadable(in, Channels.newChannel(out)::write),
            true);
      }
    }
    Files.move(draft, aside);
    IOUtils.fsync(requireNonNull(aside.toAbsolutePath().getParent()), /* isDir= */ true);
    for (Path file : files()) {
      if (!file.endsWith(DAMAGE_MARK)) {
        Files.delete(file);
      }
    }
    Files.delete(path.resolve(DAMAGE_MARK));
  }

  /** Takes each page of a file in turn. */
  public interface Pages {
    void take(ByteBuffer page) throws IOException;
  }

  /** A page that the disk cannot read is given as zeros, which fail their checksum. */
  public static void copyReadable(SeekableByteChannel file, Pages out) throws IOException {
    long size = file.size();
    for (long at = 0; at < size; at += PAGE_BYTES) {
      ByteBuffer page = ByteBuffer.allocate((int) Math.min(PAGE_BYTES, size - at));
      try {
        file.position(at).read(page);
      } catch (IOException badSector) {
        LOG.debug("Byte {} of a file cannot be read", at, badSector);
      }
      out.take(page.clear());
    }
  }

  public boolean isUnrescued() {
    return Files.exists(path.resolve(UNRESCUED_MARK));
  }

  public long bytes() throws IOException {
    return files().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Opening writes what the logs hold to tables, and makes a few small files anew. */
  long bytesToOpen() throws IOException {
    return SMALL_FILES_BYTES + logBytes();
  }

  long logBytes() throws IOException {
    return logs().mapToLong(file -> file.toFile().length()).sum();
  }

  /** The write-ahead log that is being written, unless the folder cannot be read. */
  Optional<Path> newestLog() {
    try {
      return logs().max(BY_NUMBER);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Stream<Path> logs() throws IOException {
    return files().stream().filter(file -> file.toString().endsWith(".log"));
  }

  /** The stores that were set aside, oldest first. */
  public List<RocksFolder> asides() throws IOException {
    try (Stream<Path> beside = Files.list(requireNonNull(path.toAbsolutePath().getParent()))) {
      return beside
          .filter(each -> each.getFileName().toString().startsWith(asidePrefix()))
          .filter(Files::isDirectory)
          .sorted(BY_NUMBER)
          .map(RocksFolder::new)
          .toList();
    }
  }

  public void markRescued() throws IOException {
    Files.delete(path.resolve(UNRESCUED_MARK));
    IOUtils.fsync(path, /* isDir= */ true);
  }

  /** The mark goes first, so that no part of the store is taken for the whole. */
  public void delete() throws IOException {
    IOUtils.rm(path.resolve(UNRESCUED_MARK));
    IOUtils.rm(path);
  }

  /** Deletes the files but not the folder, which may be a link or a mount point. */
  public void empty() throws IOException {
    try (var _ = new SyncMark(path)) {
      for (Path file : files()) {
        if (!file.endsWith(SyncMark.NAME)) {
          Files.delete(file);
        }
      }
      Reserves.delete(path);
      Files.delete(path.resolve(SyncMark.NAME));
    }
  }

  private String asidePrefix() {
    return path.getFileName() + ".damaged-";
  }
}
