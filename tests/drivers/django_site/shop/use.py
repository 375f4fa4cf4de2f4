"""Everyday use of the ORM."""

from decimal import Decimal

import pytest
from django.contrib.auth.models import Group, Permission, User
from django.db import IntegrityError, transaction
from django.db.models import Count, Exists, F, OuterRef, Sum
from django.db.models.functions import TruncYear

from .models import Order

ada, bo = User.objects.create_user("ada"), User.objects.create_user("bo")
staff, is_new = Group.objects.get_or_create(name="staff")
staff.permissions.add(Permission.objects.get(codename="add_order"))
ada.groups.add(staff)
assert is_new and ada.has_perm("shop.add_order") and not bo.has_perm("shop.add_order")

Order.objects.bulk_create(Order(buyer=ada, code=f"A-{n}", price=n, details={"size": n}) for n in (1, 2, 3))
with transaction.atomic():
    order = Order.objects.select_for_update().get(code__iexact="a-2")
    order.price += Decimal("0.5")
    order.save()
    with pytest.raises(IntegrityError), transaction.atomic():
        Order.objects.update(count=-1)
assert Order.objects.filter(details__size__gte=2).update(count=F("count") + 1) == 2
assert Order.objects.aggregate(total=Sum(F("price") * F("count"))) == {"total": 12}
assert dict(User.objects.values_list("username").annotate(Count("order"))) == {"ada": 3, "bo": 0}
assert User.objects.get(~Exists(Order.objects.filter(buyer=OuterRef("pk")))) == bo
assert [row["n"] for row in Order.objects.values(year=TruncYear("placed")).annotate(n=Count("*"))] == [3]
assert [order.code for order in Order.objects.order_by("-price").iterator(chunk_size=2)] == ["A-3", "A-2", "A-1"]
ada.delete()
assert not Order.objects.exists()
