package keelhaul;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.stream.Collectors;
import keelhaul.v1.Transaction;

/** Makes transactions of the operations in {@code keelhaul.v1}. */
public final class Transactions {
    private static final Map<Descriptor, FieldDescriptor> OPERATIONS = Transaction.getDescriptor().getFields().stream()
            .filter(field -> field.getRealContainingOneof() != null)
            .collect(Collectors.toMap(FieldDescriptor::getMessageType, field -> field));

    private Transactions() {}

    /** Any operation, as in {@code Transactions.of(Cancel.newBuilder().setSeller(101).setBuyer(201).setRef(7))}. */
    public static Transaction of(Message.Builder operation) {
        FieldDescriptor field = OPERATIONS.get(operation.getDescriptorForType());
        if (field == null) {
            throw new IllegalArgumentException(operation.getDescriptorForType().getName() + " is not an operation");
        }
        return Transaction.newBuilder().setField(field, operation.build()).build();
    }
}
