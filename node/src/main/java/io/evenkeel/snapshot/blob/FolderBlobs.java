package io.evenkeel.snapshot.blob;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A folder that every server and router has mounted at the same path. A lost mount leaves an empty
 * folder, so every call fails unless {@link #LANDMARK} is there both before and after it. A read
 * that finds its file needs no such proof.
 */
public record FolderBlobs(Path root) implements Blobs {
  private static final int WRITE_TRIES = 100;

  /** Only {@link #found} makes it. Earlier releases made it for the first snapshot, and kept it. */
  private static final String LANDMARK = "snapshots";

  @Override
  public void found() {
    try {
      DurableFiles.createFolder(root.resolve(LANDMARK));
    } catch (IOException e) {
      throw failure("create", LANDMARK, e);
    }
  }

  @Override
  public boolean isFounded() {
    return Files.isDirectory(root.resolve(LANDMARK));
  }

  private void requireMounted() {
    try {
      if (!Files.readAttributes(root.resolve(LANDMARK), BasicFileAttributes.class).isDirectory()) {
        throw Blobs.failure("[" + root.resolve(LANDMARK) + "] is not a folder");
      }
    } catch (NoSuchFileException _) {
      throw Blobs.failure(
          "[%s] is missing. See that every machine has mounted the same folder there, under one that snapshots.json allows. If it was emptied on purpose, unregister it and register it again"
              .formatted(root.resolve(LANDMARK)));
    } catch (IOException e) {
      throw failure("read", LANDMARK, e);
    }
  }

  /** Fails unless the root is a folder that can be used, or can be made in one. */
  void check(boolean readOnly) {
    Path path = root;
    while (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      path = requireNonNull(path.getParent());
    }
    if (!Files.exists(path)) {
      throw Blobs.failure("[" + path + "] is a link that leads nowhere");
    } else if (!Files.isDirectory(path)) {
      throw Blobs.failure("[" + path + "] is not a folder");
    } else if (!Files.isExecutable(path) || !(readOnly || Files.isWritable(path))) {
      throw Blobs.failure(
          "this node may not " + (readOnly ? "read" : "write") + " in [" + path + "]");
    }
    try {
      var _ = Files.size(root.resolve("absent"));
    } catch (NoSuchFileException _) {
      // The system names any other fault, such as too long a name.
    } catch (IOException e) {
      throw failure("read", "absent", e);
    }
  }

  @Override
  public void write(String name, byte[] bytes) {
    Path file = root.resolve(name);
    for (int tries = 1; ; tries++) {
      requireMounted();
      try {
        if (!name.startsWith(LANDMARK + "/")) {
          DurableFiles.createFolder(requireNonNull(file.getParent()));
        }
        DurableFiles.replace(file, bytes);
        requireMounted();
        return;
      } catch (IOException e) {
        // A sweep cannot tell the draft, or its empty folder, from one that a crash left behind.
        if (!(e instanceof NoSuchFileException) || tries == WRITE_TRIES) {
          throw failure("write", name, e);
        }
      }
    }
  }

  @Override
  public byte @Nullable [] read(String name) {
    return read(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) {
    try (InputStream in = Files.newInputStream(root.resolve(name))) {
      return in.skip(offset) == offset ? in.readNBytes(length) : new byte[0];
    } catch (NoSuchFileException _) {
      requireMounted();
      return null;
    } catch (IOException e) {
      throw failure("read", name, e);
    }
  }

  @Override
  public NavigableMap<String, Long> list(String folder) {
    requireMounted();
    var sizes = new TreeMap<String, Long>();
    try {
      Files.walkFileTree(
          root.resolve(folder),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              sizes.put(root.relativize(file).toString(), attributes.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, e);
            }
          });
    } catch (IOException e) {
      throw failure("list", folder, e);
    }
    requireMounted();
    return sizes;
  }

  /** The last file takes its folder with it, unless that is directly under the root. */
  @Override
  public void delete(String name) {
    requireMounted();
    Path file = root.resolve(name);
    try {
      Files.deleteIfExists(file);
      if (Path.of(name).getNameCount() > 2) {
        Files.deleteIfExists(requireNonNull(file.getParent()));
      }
    } catch (DirectoryNotEmptyException _) {
      // It was not the last.
    } catch (IOException e) {
      throw failure("delete", name, e);
    }
    requireMounted();
  }

  private ApiException failure(String verb, String name, IOException cause) {
    return Blobs.failure("cannot %s [%s]: %s".formatted(verb, root.resolve(name), cause));
  }
}
