package io.evenkeel.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.NRTCachingDirectory;

/**
 * Puts a small segment together on the heap. Lucene writes some twenty files, copies them into one
 * compound file and deletes them, which on disk is a third of a refresh's cost. The compound file
 * does go to disk, because a mapped file is faster to search. A commit writes out the rest.
 */
final class StagingDirectory extends NRTCachingDirectory {
  static final double SMALL_MIB = 4;
  private static final double ALL_MIB = 16;

  /**
   * Small files that come with no size: stored fields, which no listing has, their temporary files,
   * and deletes.
   */
  private static final Pattern UNSIZED = Pattern.compile("_\\w+(\\.fd[tmx]|\\.liv)?");

  StagingDirectory(Path path) throws IOException {
    super(new MostlyMappedDirectory(path), SMALL_MIB, ALL_MIB);
  }

  @Override
  protected boolean doCacheWrite(String name, IOContext context) {
    return UNSIZED.matcher(name).matches()
        || (!name.endsWith(".cfs") && super.doCacheWrite(name, context));
  }
}
