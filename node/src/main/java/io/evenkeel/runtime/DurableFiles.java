package io.evenkeel.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.IOUtils;

/**
 * Writes files that are whole or absent at every moment, and that outlast a power cut once the call
 * has returned. Each call fills a draft of its own, so two writers of one file never mix.
 */
public final class DurableFiles {
  /** Writes a file's bytes. It may close the stream. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private DurableFiles() {}

  /** Creates or replaces a file of UTF-8 text. */
  public static void replace(Path file, String text, FileAttribute<?>... attributes)
      throws IOException {
    write(file, out -> out.write(text.getBytes(UTF_8)), true, attributes);
  }

  /**
   * For a process that writes files without end, and so cannot have each draft remembered until its
   * exit.
   */
  public static void replace(Path file, byte[] bytes) throws IOException {
    replace(file, out -> out.write(bytes));
  }

  /** The same for content that is too large to gather first. */
  public static void replace(Path file, Content content) throws IOException {
    complete(draftOf(file), file, content, true);
  }

  /** Makes a file that was written in another way outlast a power cut, with its name. */
  public static void keep(Path file) throws IOException {
    sync(file);
    sync(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Unless it is to {@code replace} one, it fails if the file exists when the content is whole. */
  public static void write(
      Path file, Content content, boolean replace, FileAttribute<?>... attributes)
      throws IOException {
    Path draft = draftOf(file, attributes);
    draft.toFile().deleteOnExit();
    complete(draft, file, content, replace);
  }

  private static Path draftOf(Path file, FileAttribute<?>... attributes) throws IOException {
    String name =
        "%s.%x.partial".formatted(file.getFileName(), ThreadLocalRandom.current().nextLong());
    return Files.createFile(file.resolveSibling(name), attributes);
  }

  private static void complete(Path draft, Path file, Content content, boolean replace)
      throws IOException {
    try {
      try (OutputStream out = Files.newOutputStream(draft)) {
        content.writeTo(out);
      }
      sync(draft);
      Files.move(
          draft,
          file,
          replace ? new CopyOption[] {StandardCopyOption.ATOMIC_MOVE} : new CopyOption[0]);
      sync(requireNonNull(file.toAbsolutePath().getParent()));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Returns whether it was this call that deleted the file. */
  public static boolean delete(Path file) throws IOException {
    boolean deleted = Files.deleteIfExists(file);
    sync(requireNonNull(file.toAbsolutePath().getParent()));
    return deleted;
  }

  /**
   * Deletes a folder, if there is one, by way of the name {@code spent}. So a crash leaves no part
   * of it under its own name, and nobody can add a file to it meanwhile.
   */
  public static void deleteFolder(Path folder, Path spent) throws IOException {
    IOUtils.rm(spent);
    if (Files.exists(folder, NOFOLLOW_LINKS)) {
      IOUtils.rm(Files.move(folder, spent));
    }
  }

  /** Creates a folder and those above it. The attributes are for the folder alone. */
  public static void createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolder(parent);
      Files.createDirectories(folder, attributes);
      sync(parent);
    }
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
