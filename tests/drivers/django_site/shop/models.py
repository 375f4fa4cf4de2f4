from django.db import models


class Order(models.Model):
    buyer = models.ForeignKey("auth.User", models.CASCADE)
    code = models.SlugField(unique=True)
    price = models.DecimalField(max_digits=8, decimal_places=2)
    count = models.PositiveIntegerField(default=1)
    details = models.JSONField(default=dict)
    placed = models.DateTimeField(auto_now_add=True)
