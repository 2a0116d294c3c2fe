package io.evenkeel.store;

import java.util.List;
import org.rocksdb.ColumnFamilyHandle;

/** The open column families, in the order in which {@link RocksSettings} lists them. */
public record RocksTables(List<ColumnFamilyHandle> handles) {
  public ColumnFamilyHandle of(Disk.Table table) {
    return switch (table) {
      case RECORDS -> handles.get(0);
      case LOG -> handles.get(1);
    };
  }
}
