package org.tamberlane.campaign.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.file.FormulaGuard;

/** The rows of a model while its file is read, with no object for any. As a strategy, it compares them by their keys. */
final class ModelRows implements IntHash.Strategy {
    /** One column's. */
    static final class Cells {
        final ModelColumn column;
        final List<String> values = new ArrayList<>();
        final IntArrayList places = new IntArrayList();
        private final Object2IntOpenHashMap<String> placeByValue = new Object2IntOpenHashMap<>();

        /** Until a cell has had a mark for text, each value reads as itself. */
        private boolean hasMarked;

        private Cells(ModelColumn column) {
            this.column = column;
        }

        void add(String cell) {
            String value = placeByValue.containsKey(cell) && !hasMarked ? cell : column.read(cell);
            hasMarked |= cell.startsWith("'") || FormulaGuard.isMarked(cell);
            int place = placeByValue.getOrDefault(value, values.size());
            if (place == values.size()) {
                placeByValue.put(value, place);
                values.add(value);
            }
            places.add(place);
        }
    }

    final List<Cells> columns;
    final IntArrayList factors = new IntArrayList();
    private final Int2IntOpenCustomHashMap numberByCount;

    ModelRows(List<ModelColumn> keyColumns) {
        columns = keyColumns.stream().map(Cells::new).toList();
        numberByCount = new Int2IntOpenCustomHashMap(this);
    }

    /** Ends the row whose cells have been added. Returns the number of an earlier row with the same key, or zero. */
    int endRow(int number, Factor factor) {
        factors.add(factor.millionths());
        return numberByCount.put(factors.size(), number);
    }

    @Override
    public int hashCode(int count) {
        int hash = 0;
        for (Cells cells : columns) {
            hash = HashCommon.murmurHash3(hash + cells.places.getInt(count - 1));
        }
        return hash;
    }

    /** Rows are counted from 1, since the map also compares with 0. */
    @Override
    public boolean equals(int count, int otherCount) {
        return count > 0
                && otherCount > 0
                && columns.stream()
                        .allMatch(cells -> cells.places.getInt(count - 1) == cells.places.getInt(otherCount - 1));
    }
}
