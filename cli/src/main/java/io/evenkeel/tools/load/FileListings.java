package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The listings of a file, as {@code load} reads them by default, for other commands. */
public final class FileListings {
  private FileListings() {}

  /** Refuses a file with a row that cannot be read. */
  public static List<ObjectNode> read(Path path) throws IOException {
    var listings = new ArrayList<ObjectNode>();
    new ListingFile(path, null, Shape.DETECTED)
        .read(
            "Reading",
            row -> {
              if (row instanceof FileRow.Unreadable(long line, String reason)) {
                throw new CommandException("%s, line %d: %s".formatted(path, line, reason));
              } else if (row instanceof FileRow.Listing listing) {
                listings.add(listing.fields());
              }
            });
    return listings;
  }
}
